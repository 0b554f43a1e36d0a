# Settings that were misread, and keys in containers

Trying files as people type them showed these.

| Input | What happened | Now |
| --- | --- | --- |
| `data_dir = "~/x"` or `"${VAR}/x"` | A folder of that very name, beside the configuration | Refused, for every path setting |
| `log.filter = ""` | Only errors were logged | Refused |
| A chain's name with a space round it, or decomposed accents | Another chain id | Refused from version 7 |
| `trusted = ["::ffff:10.0.0.1"]` | It never matched | It matches |
| A damaged key file | "not a key file" | The cause, and never the parser's words, which can quote the seed |

Paths are refused, not expanded: `~` differs between the operator's shell and the service's user, so `init` and `run` would use different folders. A path that exists
as written is still taken, since a node may have its votes there. Names are refused, not normalised, so that the chain id stays a plain hash of the file's fields.

A key with mode 0440 was refused, though Kubernetes and systemd hand secrets over that way. Group access is now taken if nobody may write the file.
`init` failed on a read-only mount, because it notes the first boot beside the key. Skipping the note, or keeping it in the data folder, would drop the
only guard against starting a second ledger on emptied volumes. So `notes_dir` names another place, and the refusal names that setting.

Process 1 gets only the signals that it listens for. Nodes listened, but `log --follow` and the other commands did not.
