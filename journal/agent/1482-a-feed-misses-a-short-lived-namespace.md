# A feed misses a short-lived namespace

A model tester created a namespace, put and purged a key, and deleted the namespace between two polls of an operator's event subscription. No event arrived, and the WebSocket stayed open.

The feed lists the namespaces every 20 s, and notices only the deletion of one that it watches. This is open, and no fix was attempted: the company's `ScopeDeletionSequence` is not a field of any query result, and it also advances when a prefix's scope is deleted, which loses no event.

Entry 1803 fixes it.
