package frontend

import "time"

// frameTable holds the records of a connection's recent frames of one parity. It grows with the rate of frames,
// because most of a large fleet's hosts send few.
type frameTable struct {
	// records has a length of 0 or a power of two, up to recentFrameCount/2.
	records []frameRecord
	// minNumber exceeds every number whose record has expired, so that no frame gets a second record.
	minNumber uint64
}

func (t *frameTable) getSlot(number uint64) *frameRecord {
	return &t.records[number/2%uint64(len(t.records))]
}

// findRecord returns nil if the frame has no record.
func (t *frameTable) findRecord(number uint64) *frameRecord {
	if len(t.records) == 0 {
		return nil
	}
	if record := t.getSlot(number); record.useCount > 0 && record.number == number {
		return record
	}
	return nil
}

// addRecord returns an unused record for a frame that has none, or nil if a later frame has displaced it.
func (t *frameTable) addRecord(number uint64, now time.Time) *frameRecord {
	if number < t.minNumber {
		return nil
	}
	if t.records == nil {
		t.records = make([]frameRecord, 1)
	}
	for {
		slot := t.getSlot(number)
		switch sharesLargestSlot := slot.number%recentFrameCount == number%recentFrameCount; {
		case slot.useCount == 0:
		case sharesLargestSlot && slot.number > number:
			return nil
		case sharesLargestSlot:
		case slot.number < number && now.UnixNano()-slot.lastUseTimeNs >= int64(frameLifetime):
			t.minNumber = max(t.minNumber, slot.number+1)
		default:
			t.doubleRecords()
			continue
		}
		*slot = frameRecord{number: number}
		return slot
	}
}

func (t *frameTable) doubleRecords() {
	previous := t.records
	t.records = make([]frameRecord, 2*len(previous))
	for _, record := range previous {
		if record.useCount > 0 {
			*t.getSlot(record.number) = record
		}
	}
}
