package clientcore

// DissolveWriteFrames queues the writes in flight again, as a new member list does.
func (h *Host) DissolveWriteFrames() {
	for _, frame := range h.writeFrames {
		h.dissolveWriteFrame(frame)
	}
}
