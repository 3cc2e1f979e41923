package operation

import (
	"bytes"
	"hash/maphash"
	"sync"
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
	mutex sync.Mutex
	// The cache evicts a whole generation at a time. byteCount is what was added to the current one.
	current, previous map[uint64]*Request
	byteCount         int
}

// AddRequest retains request.
func (c *RequestCache) AddRequest(request *Request) {
	key, byteCount := maphash.Bytes(cacheSeed, request.Encoded), len(request.Encoded)+decodedWriteBytes*len(request.Writes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.byteCount+byteCount > cacheGenerationBytes {
		c.previous, c.current, c.byteCount = c.current, map[uint64]*Request{}, 0
	}
	c.current[key], c.byteCount = request, c.byteCount+byteCount
}

// takeRequest removes and returns the request with exactly these bytes, or returns nil.
func (c *RequestCache) takeRequest(encoded []byte) *Request {
	if c == nil {
		return nil
	}
	key := maphash.Bytes(cacheSeed, encoded)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, generation := range [...]map[uint64]*Request{c.current, c.previous} {
		if request := generation[key]; request != nil && bytes.Equal(request.Encoded, encoded) {
			delete(generation, key)
			return request
		}
	}
	return nil
}
