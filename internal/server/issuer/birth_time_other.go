//go:build !linux

package issuer

func encodeBirthTime(string) []byte { return nil }
