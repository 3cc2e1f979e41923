//go:build streams

package simulator

import "github.com/rivenmoor/heptad/internal/wire"

// sendMessage connects first if it must, and does nothing if the member has no process.
func (h *byzantineHost) sendMessage(member int, message *wire.ClientMessage) {
	s, conn := h.simulation, h.sockets[member]
	if conn == nil || conn.isClosed {
		target := s.findServer(s.clients[0], member)
		if target == nil {
			return
		}
		dialed, exporter := target.acceptByzantineHost(s.clients[0])
		conn, h.sockets[member] = dialed, dialed
		conn.handleMessage = func(encoded []byte) {
			if reply := (&wire.ReplicaMessage{}); !target.isByzantine && reply.UnmarshalVTUnsafe(encoded) == nil {
				h.handleReply(reply)
			}
		}
		for session, key := range h.keys {
			proof := exporter.SignSession(s.genesis.ClusterID, uint32(session), key.Credential, h.hostKey)
			_ = conn.Queue(&wire.ClientMessage{Body: &wire.ClientMessage_OpenSession{OpenSession: proof}}) // The socket is open.
		}
	}
	s.statistics.LieCount++
	_ = conn.Queue(message) // The socket is open.
	conn.Flush()
}

func (h *byzantineHost) sendLie() {
	s, a := h.simulation, h.simulation.adversary
	member := s.lieRandom.IntN(len(s.companies))
	message := h.buildReadFrame(s.lieRandom.IntN(KeyCount), s.lieRandom.Perm(byzantineSessionCount+1)...)
	if s.lieRandom.drawBool(0.4) {
		sessions := []int{ownSession, s.lieRandom.IntN(byzantineSessionCount), s.lieRandom.IntN(byzantineSessionCount)}
		message = &wire.ClientMessage{Body: &wire.ClientMessage_Write{Write: h.signWriteFrame(sessions...).Encoded}}
	}
	h.earlierFrames = rememberElement(s.lieRandom, h.earlierFrames, message)
	switch s.lieRandom.IntN(9) {
	case 8: // Some members get it from the host, and a lying primary may propose it (W6).
		request := h.buildUnsignedWrite(s.lieRandom.IntN(byzantineSessionCount))
		a.earlierRequests = rememberElement(s.lieRandom, a.earlierRequests, request)
		message = &wire.ClientMessage{Body: &wire.ClientMessage_Write{Write: request.Encoded}}
		for _, receiver := range s.lieRandom.Perm(len(s.companies))[s.lieRandom.IntN(2):] {
			h.sendMessage(receiver, message)
		}
	case 0, 1, 2:
		message = varyMessage(a, message)
	case 3:
		message = drawElement(s.lieRandom, h.earlierFrames...)
	case 4:
		if len(a.earlierRequests) > 0 { // A correct host's request, changed or not.
			earlier := drawElement(s.lieRandom, a.earlierRequests...)
			message = &wire.ClientMessage{Body: &wire.ClientMessage_Write{Write: earlier.Encoded}}
			message = drawElement(s.lieRandom, message, varyMessage(a, message))
		}
	case 5:
		for range floodLength {
			h.sendMessage(member, drawElement(s.lieRandom, message, h.buildReadFrame(0, ownSession)))
		}
	}
	h.sendMessage(member, message)
}

// buildReadFrame returns a new frame with a get of key by each session.
func (h *byzantineHost) buildReadFrame(key int, sessions ...int) *wire.ClientMessage {
	h.lastNumber += 2
	frame := &wire.ReadFrame{Number: h.lastNumber, IncludesResults: true}
	for _, session := range sessions {
		frame.Reads = wire.AppendPacked(frame.Reads, &wire.Read{Session: uint32(session), Query: buildGet(key)})
	}
	return &wire.ClientMessage{RequestId: h.lastNumber, Body: &wire.ClientMessage_Read{Read: frame}}
}
