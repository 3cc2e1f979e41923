package channel

// Pipe is the driver's end of a TLS handshake that travels through a gateway. No method may block.
type Pipe interface {
	// Deliver takes bytes from the other end, and does not retain them.
	Deliver(received []byte)
	// Abort makes the handshake fail.
	Abort()
}
