package audit

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/s2"
)

// A frame is the unit of compression, storage and transfer. It ends with the first record that
// reaches FullFrameBytes. Its stored form is an S2 block inside a DEFLATE stream with Huffman coding only,
// which is 15% longer than zstd's fastest level and takes half its time (journal/audit/0075-audit-cost.md).
const (
	FullFrameBytes = 256 << 10
	maxFrameBytes  = 2 * FullFrameBytes
)

type frameCompressor struct {
	block  []byte
	output bytes.Buffer
	writer *flate.Writer
}

var compressorPool = sync.Pool{New: func() any {
	writer, _ := flate.NewWriter(nil, flate.HuffmanOnly) // The level is valid.
	return &frameCompressor{writer: writer}
}}

// CompressFrame returns the stored form of an encoded wire.AuditRun or of a ReadEncoder's output.
func CompressFrame(content []byte) []byte {
	c := compressorPool.Get().(*frameCompressor)
	defer compressorPool.Put(c)
	c.block = s2.Encode(c.block[:cap(c.block)], content)
	c.output.Reset()
	c.writer.Reset(&c.output)
	_, _ = c.writer.Write(c.block) // A bytes.Buffer does not fail.
	_ = c.writer.Close()
	return bytes.Clone(c.output.Bytes())
}

// DecompressFrame is the inverse of CompressFrame, and safe for any input.
func DecompressFrame(frame []byte) ([]byte, error) {
	content, err := decompressFrame(frame)
	if err != nil {
		return nil, fmt.Errorf("decompress an audit frame of %d bytes: %w", len(frame), err)
	}
	return content, nil
}

func decompressFrame(frame []byte) ([]byte, error) {
	block, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(frame)), int64(s2.MaxEncodedLen(maxFrameBytes))))
	if err != nil {
		return nil, err
	}
	if byteCount, err := s2.DecodedLen(block); err == nil && byteCount > maxFrameBytes {
		return nil, fmt.Errorf("the content has %d bytes, limit %d", byteCount, maxFrameBytes)
	}
	return s2.Decode(nil, block)
}
