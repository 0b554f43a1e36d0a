# Power cuts on real machines

## The question

A vote now follows [one sync](one-sync.md), and the replicas keep their history in [packs](packs.md). Our own faulty disk drops what was not synced, but it shares our idea of what a sync does.
Does every saved promise survive when a real kernel and file system lose their power under load? That needs machines whose power can be cut, and twelve give a slot all ten witnesses.
