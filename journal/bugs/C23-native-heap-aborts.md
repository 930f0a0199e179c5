# C23: Two aborts with a corrupted native heap

Verdict: breaks no promise.

Found by a model during speed work; judged by reading. Both aborts were in processes that closed io_uring loops (`journal/read-path.md`). No source or build file mentions io_uring any more,
and none has been reported with epoll. Their cause is still unknown, so io_uring must stay out.
