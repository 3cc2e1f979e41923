package simulator

import "errors"

// logSpill implements catchup.SpillStore for one process.
type logSpill struct {
	segments  map[uint64][]byte
	readCount int
	isFull    bool
}

func (s *logSpill) WriteSegment(id uint64, data []byte) error {
	if s.isFull {
		return errors.New("the simulated disk is full")
	}
	if s.segments == nil {
		s.segments = map[uint64][]byte{}
	}
	s.segments[id] = data[:len(data):len(data)]
	return nil
}

// ReadSegment panics outside a stored segment, which Run reports as a failure.
func (s *logSpill) ReadSegment(id uint64, offset int, data []byte) error {
	s.readCount++
	copy(data, s.segments[id][offset:][:len(data)])
	return nil
}

func (s *logSpill) RemoveSegment(id uint64) error {
	delete(s.segments, id)
	return nil
}
