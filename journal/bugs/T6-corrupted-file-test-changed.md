# T6: `CorruptedFileIT` was changed after a failure

Verdict: breaks no promise.

Found by a model, in the history; judged by reading c4749f1. The test was wrong: on a slow disk it corrupted padding or the last frame, and expected a rebuild. It now waits for a later frame, with the same assertions.
A damaged last frame cannot be told from a torn write.
