# T7: The power-loss run passes only with the time without power excused

Verdict: breaks no promise.

Found by a model, in `journal/power-loss.md`; judged by reading. What is excused is availability while every machine is off or booting. The bound of 30 s is for the loss of one site.
Of the five recorded runs, four fail with nothing excused (outages of up to 38 s), so the one pass is no evidence for that bound. B3 is the open bug of a power loss.
