# N71: A pipelined COM_QUIT cuts off a result

Verdict: fixed. Test: `QuitTest.resultIsCompleteBeforeConnectionCloses`

Found by a model tester of assumptions about libraries. A client that sent `SELECT` and `COM_QUIT` together lost the last rows, if they exceeded the socket's buffers by a little.

## Cause

Netty's `close()` discards writes that the kernel has not taken.

## Fix

`COM_QUIT` and the idle timeout close after the output, as a fatal error already did. The write timeout still bounds the wait.

## Cost

Such a client keeps its connection until it has read the result, for at most 10 minutes.
