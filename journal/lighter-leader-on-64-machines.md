# The lighter leader on 64 machines, and 200 followers

## The questions

[The trials](where-the-wait-goes.md) chose settings, in builds with probes that changed them every half second.

1. What does a plain release build give with its defaults, in turn with the bare program and with 0.3.0?
2. Do a few hundred followers keep up at 20% loss on real machines? One machine has no processor time for them, and virtual time has been too kind to the tail.
