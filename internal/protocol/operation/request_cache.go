package operation

import (
	"bytes"
	"hash/maphash"
	"sync"

	"github.com/rivenmoor/heptad/internal/base/generational"
)

const (
	// cacheGenerationBytes exceeds what arrives between a request and its proposal in a healthy cluster.
	cacheGenerationBytes = 8 << 20
	// decodedWriteBytes is about what a write occupies besides its encoding.
	decodedWriteBytes = 512
)

var cacheSeed = maphash.MakeSeed()

// RequestCache holds requests that a replica has authenticated, until a block holds the same bytes. The block
// then needs neither their signatures nor a second parse (O3). It is safe for concurrent use, and its zero value is empty.
type RequestCache struct {
	mutex    sync.Mutex
	requests generational.Map[uint64, *Request]
	// byteCount is what was added to the current generation.
	byteCount int
}

// AddRequest retains request.
func (c *RequestCache) AddRequest(request *Request) {
	key, byteCount := maphash.Bytes(cacheSeed, request.Encoded), len(request.Encoded)+decodedWriteBytes*len(request.Writes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byteCount+byteCount > cacheGenerationBytes {
		c.requests.RotateGenerations()
		c.byteCount = 0
	}
	c.requests.SetValue(key, request)
	c.byteCount += byteCount
}

// takeRequest removes and returns the request with exactly these bytes, or returns nil.
func (c *RequestCache) takeRequest(encoded []byte) *Request {
	if c == nil {
		return nil
	}
	key := maphash.Bytes(cacheSeed, encoded)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request, isPresent := c.requests.GetValue(key)
	if !isPresent || !bytes.Equal(request.Encoded, encoded) {
		return nil
	}
	c.requests.DeleteKey(key)
	return request
}
