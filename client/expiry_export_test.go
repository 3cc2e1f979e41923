package client

import "time"

// MarkCertificateExpired makes the next request of a session with a JWT log in first.
func MarkCertificateExpired(session *Session) { session.renewer.notAfter.Store(new(time.Now())) }
