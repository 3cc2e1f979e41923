package diskfile

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// For failedFileDuration after a read of a file has failed, no read of that file is repeated.
	failedFileDuration = 10 * time.Second
	// For failedPageDuration after the read of one page has failed, that page is not read. A disk can take seconds to
	// report a bad sector, and a page holds many values.
	failedPageDuration = time.Second
)

// ReadFailures remembers one file's recent read errors, so that an unreadable range costs the retries of ReadAt once,
// and not once for each value in it. It is safe for concurrent use, and its zero value is ready.
type ReadFailures struct {
	lastTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// pageTimes has the time of each page's last failure. The file's size bounds it.
	pageTimes map[int64]time.Time
}

// ReadAt is the function ReadAt for the file that f belongs to.
func (f *ReadFailures) ReadAt(file io.ReaderAt, data []byte, offset int64) error {
	firstPage, lastPage := offset/PageBytes, (offset+int64(len(data))-1)/PageBytes
	attemptCount := readAttemptCount
	if lastTime := f.lastTime.Load(); lastTime != nil && time.Since(*lastTime) < failedFileDuration {
		if f.hasFailedPage(firstPage, lastPage) {
			return fmt.Errorf("%w: a read near offset %d has just failed", ErrUnreadable, offset)
		}
		attemptCount = 1
	}
	err := readWithRetries(file, data, offset, attemptCount)
	if errors.Is(err, ErrUnreadable) {
		f.recordFailure(firstPage, lastPage)
	}
	return err
}

func (f *ReadFailures) hasFailedPage(firstPage, lastPage int64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for page := firstPage; page <= lastPage; page++ {
		if time.Since(f.pageTimes[page]) < failedPageDuration {
			return true
		}
	}
	return false
}

// recordFailure marks no page after a read of several, because the others may be intact.
func (f *ReadFailures) recordFailure(firstPage, lastPage int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	f.lastTime.Store(&now)
	if firstPage == lastPage {
		if f.pageTimes == nil {
			f.pageTimes = map[int64]time.Time{}
		}
		f.pageTimes[firstPage] = now
	}
}
