package agent

// InheritTokens keeps valid the tokens that previous wrote to token files, and their descendants, since
// many Vault clients read theirs only once. A client that logged in does so again. previous must have
// stopped serving, and a must not have started.
func (a *Agent) InheritTokens(previous *Agent) {
	for name, previousWorkload := range previous.workloads.byName {
		w := a.workloads.byName[name]
		if w == nil || w.session.GetID() != previousWorkload.session.GetID() {
			continue
		}
		copies := map[*token]*token{}
		for _, original := range previous.tokens.byWorkload[previousWorkload] { // A parent precedes its children.
			if original.session != previousWorkload.session {
				continue
			}
			t := &token{
				workload: w, session: w.session, parent: copies[original.parent], depth: original.depth, maxExpiryTime: original.maxExpiryTime,
				isRenewable: original.isRenewable, digest: original.digest, accessor: original.accessor, creationTime: original.creationTime, lifetime: original.lifetime,
			}
			t.expiryTime.Store(original.expiryTime.Load())
			copies[original], a.tokens.byDigest[t.digest], a.tokens.byWorkload[w] = t, t, append(a.tokens.byWorkload[w], t)
		}
	}
}
