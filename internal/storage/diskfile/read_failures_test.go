package diskfile

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// failingFile fails every read that includes a byte from start to end.
type failingFile struct {
	start, end      int64
	err             error
	failedReadCount int
}

func (f *failingFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset < f.end && f.start < offset+int64(len(data)) {
		f.failedReadCount++
		return 0, f.err
	}
	return len(data), nil
}

func TestFileSystemReportOfDamageIsUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, readErr := range []error{syscall.EIO, syscall.EBADMSG, errStructureCorrupt} {
			require.ErrorIs(t, ReadAt(&failingFile{end: 1, err: readErr}, make([]byte, 1), 0), ErrUnreadable)
		}
		require.NotErrorIs(t, ReadAt(&failingFile{end: 1, err: syscall.ENOMEM}, make([]byte, 1), 0), ErrCorrupt)
	})
}

func TestReadFailuresSpareBadPagesAndForgetThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const badPageCount, valueBytes = 16, 128
		var failures ReadFailures
		file := &failingFile{start: PageBytes, end: (1 + badPageCount) * PageBytes, err: syscall.EIO}
		require.ErrorIs(t, failures.ReadAt(file, make([]byte, 2*PageBytes), 0), ErrUnreadable)
		for offset := int64(0); offset < file.end+PageBytes; offset += valueBytes {
			err := failures.ReadAt(file, make([]byte, valueBytes), offset)
			require.Equal(t, file.start <= offset && offset < file.end, err != nil, "offset=%d", offset)
		}
		require.Equal(t, readAttemptCount+badPageCount, file.failedReadCount)

		time.Sleep(failedPageDuration)
		require.NoError(t, failures.ReadAt(&failingFile{}, make([]byte, valueBytes), file.start))
		time.Sleep(failedFileDuration)
		file.failedReadCount = 0
		require.ErrorIs(t, failures.ReadAt(file, make([]byte, valueBytes), file.start), ErrUnreadable)
		require.Equal(t, readAttemptCount, file.failedReadCount)
	})
}
