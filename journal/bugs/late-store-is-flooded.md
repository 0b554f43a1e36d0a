# A store that shows new objects late was flooded, and called damaged

**Found by** a model that tried faults from public reports (N5.1).

**How it showed.** With objects hidden for 3 s, each was uploaded 8 to 10 times, and replicas logged losses.

**Cause.** One read straight after the upload decided.

**Fix.** A file or a mark that does not come back at once is read again for 15 s, with growing pauses. A round sends all its files before it waits for any.

**Cost.** An archive that drops uploads is reported 15 s later. A store that is later than that is still taken for one.

**Options that lost.** Waiting in each of the eight transfers: under three files a second at 3 s.

**Tests.** `ledger::a_piece_that_shows_late_is_sent_once`, and the case `bucket-that-shows-new-objects-late-is-called-damaged-and-flooded`.
