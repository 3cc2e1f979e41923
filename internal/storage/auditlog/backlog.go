package auditlog

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

type companyFrame struct {
	Frame
	company string
}

// changeBacklog holds the frames that are not durable in the change log yet. The newest are in memory.
// A checkpoint that cannot wait for the change log's disk moves them to the spool, which has the log's
// budget and so displaces only what the log would.
type changeBacklog struct {
	// mutex is never held during I/O. Frames are numbered consecutively from firstNumber.
	mutex       sync.Mutex
	frames      []companyFrame
	firstNumber int

	// nextLogNumber is the first frame that the change log has not received. It belongs to that log's goroutine.
	nextLogNumber int

	// spoolMutex guards the fields below, and is never held during I/O on the change log's disk.
	spoolMutex sync.Mutex
	openSpool  func() (*Segments, error)
	spool      *Segments
}

func newChangeBacklog(options Options) *changeBacklog {
	return &changeBacklog{openSpool: func() (*Segments, error) {
		return OpenSegments(options.FileSystem, options.SpoolDirectory, cmp.Or(options.ChangeLogBytes, defaultLogBytes))
	}}
}

func (b *changeBacklog) addFrame(company string, frame Frame) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.frames = append(b.frames, companyFrame{frame, company})
}

// appendFrames appends the frames from number on to segments, and returns the first that it has not appended.
func (b *changeBacklog) appendFrames(segments *Segments, number int) (nextNumber int, err error) {
	b.mutex.Lock()
	number = max(number, b.firstNumber)
	frames := b.frames[number-b.firstNumber:]
	b.mutex.Unlock()
	for _, frame := range frames {
		if err := segments.Append(frame.company, frame.Frame); err != nil {
			return number, err
		}
		number++
	}
	return number, nil
}

// releaseFrames drops the frames below endNumber, which are durable.
func (b *changeBacklog) releaseFrames(endNumber int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if endNumber > b.firstNumber {
		b.frames, b.firstNumber = slices.Clone(b.frames[endNumber-b.firstNumber:]), endNumber
	}
}

// flush writes the backlog to the change log, oldest frames first.
func (b *changeBacklog) flush(log *Segments, shouldSync bool) error {
	err := b.drainSpool(log)
	if err == nil {
		b.nextLogNumber, err = b.appendFrames(log, b.nextLogNumber)
	}
	if err == nil && !shouldSync {
		return nil
	}
	if syncErr := b.syncLog(log, log.Sync); syncErr != nil {
		return errors.Join(err, syncErr)
	}
	return err
}

// syncLog runs sync, which is a method of log. After a failed sync the kernel may have dropped any unsynced
// frame, so all are written again. They go to new segments, because a segment's frames must be in order.
func (b *changeBacklog) syncLog(log *Segments, sync func() error) error {
	if err := sync(); err != nil {
		b.nextLogNumber = 0
		return errors.Join(err, log.Close())
	}
	b.releaseFrames(b.nextLogNumber)
	return nil
}

func (b *changeBacklog) useSpool(use func(spool *Segments) error) (err error) {
	b.spoolMutex.Lock()
	defer b.spoolMutex.Unlock()
	if b.spool == nil {
		if b.spool, err = b.openSpool(); err != nil {
			return err
		}
	}
	return use(b.spool)
}

// spillFrames makes the frames in memory durable in the spool.
func (b *changeBacklog) spillFrames() error {
	return b.useSpool(func(spool *Segments) error {
		endNumber, appendErr := b.appendFrames(spool, 0)
		if err := spool.Close(); err != nil {
			return err
		}
		b.releaseFrames(endNumber)
		return appendErr
	})
}

// drainSpool moves the spool's segments to the change log.
func (b *changeBacklog) drainSpool(log *Segments) error {
	for {
		var stream *segmentStream
		var segment Segment
		var frames []Frame
		err := b.useSpool(func(spool *Segments) (err error) {
			if stream = spool.findOldestStream(); stream != nil {
				segment = stream.segments[0]
				frames, err = spool.ReadFrames(stream.company, segment)
			}
			return err
		})
		if err != nil || stream == nil {
			return err
		}
		if err := b.copyFrames(log, stream.company, frames); err != nil {
			return err
		}
		err = b.useSpool(func(spool *Segments) error {
			if len(stream.segments) == 0 || stream.segments[0] != segment { // The budget has displaced it.
				return nil
			}
			// If segments returned after a power loss, their copies would hide later entries from a fetch.
			return errors.Join(spool.deleteFirstSegment(stream), diskfile.SyncDirectory(spool.fileSystem, spool.path))
		})
		if err != nil {
			return err
		}
	}
}

// copyFrames starts a new segment unless frames continue the open one, which may already have them.
func (b *changeBacklog) copyFrames(log *Segments, company string, frames []Frame) error {
	if len(frames) > 0 && frames[0].FirstKey <= log.getLastKey(company) {
		if err := b.syncLog(log, log.Close); err != nil {
			return err
		}
	}
	for _, frame := range frames {
		if err := log.Append(company, frame); err != nil {
			return err
		}
	}
	return b.syncLog(log, log.Close) // After a restart, the next frames may repeat earlier entries.
}
