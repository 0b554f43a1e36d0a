# Gateways that waited to start were called silent

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** Five of eight gateways came back after a power cut, which is no quorum. After 30 s `TidewaterPeerDown` named all eight, and the statuses said that the five were last heard when the asker had started.

**Cause.** A peer's silence counted from its last presence, and a gateway sends none until it has its horizon. Its state already went by its questions for that.

**Fix.** Such a question counts as a sign of life in the status and the metrics. A gateway that was heard starting and then fell silent is `down`, not `unheard`. Votes and takeovers do not use either.

**Tests.** `a_gateway_that_is_starting_is_silent_only_since_its_last_question`, and `testing/cases/operating/peer-down-alert-accuses-gateways-that-are-up`.
