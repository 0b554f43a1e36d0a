# A node stayed unready once no gateway answered it

**Found by** a model that read [the fix for slow clocks](sound-node-stays-unready-after-time-goes-back.md). It was run only later.

**How it showed.** A follower with a fast clock was behind a deep queue. The only gateway that was not of 0.4.0 stopped, and the line mended. 40 s after catching up, the follower still said "catching up".

**Cause.** An answer that had shown a delay stood until the next answer, or until the log looked fresh. By a fast clock it never does.

**Fix.** That verdict ends at the first header with a new time that comes 5 s after the last answer. The count by headers then decides.
If the log has been late from the start, that count has no prompt header to go by, so the late answer gives it its zero. Without that, a log that is still late would be called ready.

**What no node can tell.** If the gateways' clocks go back during a stall and none answers, their headers look just like late ones. The node then stays unready, which is the safe error.

**Tests.** `once_answers_end_the_headers_show_whether_a_delay_has_passed` in `crates/protocol/src/recency.rs`, and the case `follower-stays-unready-once-no-gateway-answers`.
