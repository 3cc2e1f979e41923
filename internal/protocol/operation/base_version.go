package operation

// GetBaseVersion returns what Vault's numbering subtracts from a native version: the key's baseVersion, or 0 above
// a lastOffsetVersion that is not 0.
func GetBaseVersion(version, baseVersion, lastOffsetVersion uint64) uint64 {
	if lastOffsetVersion != 0 && version > lastOffsetVersion {
		return 0
	}
	return baseVersion
}
