package issuer

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	testDirectory     = "/issuer"
	releasedDirectory = "../../cli/backup/testdata/released-1/org1"
)

func openTestStore(fileSystem vfs.FS, directory string, clusterID wire.Digest) (*store, error) {
	return openStore(fileSystem, directory, clusterID, "org1", discardLogger)
}

// forEachDamagedCopy calls check with a copy of testDirectory for up to 200 bytes of each file, in which
// that byte has a flipped bit, and with a copy without the file.
func forEachDamagedCopy(t *testing.T, disk vfs.FS, check func(damaged vfs.FS, name string, offset int)) {
	names, err := disk.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		path := filepath.Join(testDirectory, name)
		info, err := disk.Stat(path)
		require.NoError(t, err)
		if isOptions, _ := filepath.Match("OPTIONS-*", name); isOptions {
			continue // Pebble takes its options from the program.
		}
		for offset := -1; offset < int(info.Size()); offset += 1 + int(info.Size())/200 {
			damaged := vfs.NewMem()
			_, err := vfs.Clone(disk, damaged, testDirectory, testDirectory)
			require.NoError(t, err)
			if offset < 0 {
				require.NoError(t, damaged.Remove(path))
			} else {
				flipBit(t, damaged, path, offset)
			}
			check(damaged, name, offset)
		}
	}
}

func flipBit(t *testing.T, disk vfs.FS, path string, offset int) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content := make([]byte, 1)
	_, err = file.ReadAt(content, int64(offset))
	require.NoError(t, err)
	content[0] ^= 1 << (offset % 8)
	_, err = file.WriteAt(content, int64(offset))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestDamagedStoreNeverForgetsSpentTokenOrPosition(t *testing.T) {
	disk := vfs.NewCrashableMem()
	original, err := openTestStore(disk, testDirectory, wire.Digest{})
	require.NoError(t, err)
	ids := make([]tokenID, 4)
	for index := range ids {
		rand.Read(ids[index][:])
		_, err := original.spendToken(ids[index], []byte("first key"), 1)
		require.NoError(t, err)
		_, err = original.raisePosition(&wire.WalPosition{RecordIndex: uint64(index + 1)})
		require.NoError(t, err)
		if index < 2 { // The other records stay in the log.
			require.NoError(t, original.database.Flush())
		}
	}
	require.NoError(t, original.close())

	refusalCount := 0
	forEachDamagedCopy(t, disk, func(damaged vfs.FS, name string, offset int) {
		reopened, err := openTestStore(damaged, testDirectory, wire.Digest{})
		if err != nil {
			refusalCount++
			_, err = openTestStore(damaged, testDirectory, wire.Digest{})
			require.Error(t, err, "a second start must fail too: file=%s offset=%d", name, offset)
			return
		}
		for _, id := range ids {
			_, err := reopened.spendToken(id, []byte("second key"), 1)
			require.ErrorIs(t, err, issuerapi.ErrDenied, "file=%s offset=%d", name, offset)
		}
		position, err := reopened.raisePosition(&wire.WalPosition{})
		require.NoError(t, err)
		require.EqualValues(t, len(ids), position.RecordIndex, "file=%s offset=%d", name, offset)
		require.NoError(t, reopened.close())
	})
	require.Positive(t, refusalCount)
}

func TestReleasedStoreOpensWholeAndItsDamageInvalidatesTokens(t *testing.T) {
	genesis, err := config.LoadGenesis(filepath.Join(releasedDirectory, "genesis.bin"))
	require.NoError(t, err)
	disk := vfs.NewMem()
	_, err = vfs.Clone(vfs.Default, disk, filepath.Join(releasedDirectory, "issuer"), testDirectory)
	require.NoError(t, err)
	log, err := os.ReadFile(filepath.Join(releasedDirectory, "issuer", "000002.log"))
	require.NoError(t, err)
	type content struct {
		tokenSecret      []byte
		tokenRecordCount uint64
		recordIndex      uint64
	}
	readContent := func(disk vfs.FS) (content, error) {
		opened, err := openTestStore(disk, testDirectory, genesis.ClusterID)
		if err != nil {
			return content{}, err
		}
		position, err := opened.raisePosition(&wire.WalPosition{})
		require.NoError(t, err)
		return content{opened.tokenSecret, opened.summary.TokenRecordCount, position.RecordIndex}, opened.close()
	}
	upgraded := vfs.NewMem()
	_, err = vfs.Clone(disk, upgraded, testDirectory, testDirectory)
	require.NoError(t, err)
	expected, err := readContent(upgraded)
	require.NoError(t, err)
	require.Contains(t, string(log), string(expected.tokenSecret))
	require.Positive(t, expected.tokenRecordCount)
	require.Positive(t, expected.recordIndex)
	restarted, err := readContent(upgraded)
	require.NoError(t, err)
	require.Equal(t, expected, restarted)

	forEachDamagedCopy(t, disk, func(damaged vfs.FS, name string, offset int) {
		if actual, err := readContent(damaged); err == nil && string(actual.tokenSecret) == string(expected.tokenSecret) {
			require.Equal(t, expected, actual, "file=%s offset=%d", name, offset)
		}
	})
}

func TestCopiedStoreAcceptsNoTokenOfTheOriginal(t *testing.T) {
	originalPath, copyPath := t.TempDir(), t.TempDir()
	openCodec := func(path string) tokenCodec {
		opened, err := openTestStore(vfs.Default, path, wire.Digest{})
		require.NoError(t, err)
		require.NoError(t, opened.close())
		return newTokenCodec("org1", opened.tokenSecret)
	}
	_, token := openCodec(originalPath).createToken("web", time.Now().Add(time.Hour))
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(originalPath)))
	_, _, err := verifyUnboundToken(openCodec(copyPath), token, time.Now())
	require.ErrorIs(t, err, issuerapi.ErrUnknownToken)

	require.NoError(t, os.Rename(originalPath, originalPath+"-renamed"))
	_, _, err = verifyUnboundToken(openCodec(originalPath+"-renamed"), token, time.Now())
	require.NoError(t, err)
}
