package wire

import (
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// These functions decode the messages of a read with one allocation or none. A generated decoder fills a
// sub-message that is already set, so they set those that the input has, and then run it.

// The fields of Query with the frequent kinds.
const (
	getField           = 1
	dataKeyStatusField = 6
	wrapsField         = 9
	commitmentsField   = 14
)

// findBytesField returns the first length-delimited field with that number.
func findBytesField(encoded []byte, number protowire.Number) (content []byte, isFound bool) {
	for len(encoded) > 0 {
		field, fieldType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 {
			break
		}
		if encoded = encoded[tagLength:]; field == number && fieldType == protowire.BytesType {
			content, length := protowire.ConsumeBytes(encoded)
			return content, length >= 0
		}
		length := protowire.ConsumeFieldValue(field, fieldType, encoded)
		if length < 0 {
			break
		}
		encoded = encoded[length:]
	}
	return nil, false
}

// PeekRead returns the session and the encoded query of a Read in the usual encoding. For other bytes, its results are
// arbitrary.
func PeekRead(encoded []byte) (session uint32, query []byte) {
	const sessionTag, queryField = 1<<3 | byte(protowire.VarintType), 2
	if len(encoded) > 0 && encoded[0] == sessionTag {
		number, _ := protowire.ConsumeVarint(encoded[1:])
		session = uint32(number)
	}
	query, _ = findBytesField(encoded, queryField)
	return session, query
}

// ReadDecoder reuses the parts of the frequent kinds of read.
type ReadDecoder struct {
	read       Read
	query      Query
	getKind    Query_Get
	get        GetQuery
	statusKind Query_DataKeyStatus
	status     DataKeyStatusQuery
}

// Decode returns a read that aliases encoded, and is valid until the next call.
func (d *ReadDecoder) Decode(encoded []byte) (*Read, error) {
	const queryField = 2
	d.read = Read{}
	if query, hasQuery := findBytesField(encoded, queryField); hasQuery {
		d.read.Query = d.resetQuery(query)
	}
	return &d.read, DecodeBounded(encoded, &d.read)
}

// DecodeQuery is Decode for a Query.
func (d *ReadDecoder) DecodeQuery(encoded []byte) (*Query, error) {
	return &d.query, DecodeBounded(encoded, d.resetQuery(encoded))
}

// resetQuery returns an empty query with the kind that encoded begins with, if that is a frequent one.
func (d *ReadDecoder) resetQuery(encoded []byte) *Query {
	d.query = Query{}
	switch field, _, _ := protowire.ConsumeTag(encoded); field {
	case getField:
		d.get = GetQuery{}
		d.query.Kind, d.getKind.Get = &d.getKind, &d.get
	case dataKeyStatusField:
		d.status = DataKeyStatusQuery{}
		d.query.Kind, d.statusKind.DataKeyStatus = &d.statusKind, &d.status
	}
	return &d.query
}

// PeekQueryName returns the key or the first scope that an encoded Query of a frequent kind most likely names, or "".
// The name aliases encoded, and has at most MaxKeyBytes.
func PeekQueryName(encoded []byte) (name string, isGet bool) {
	const nameField, statusKeyField = 1, 15
	kind, _, tagLength := protowire.ConsumeTag(encoded)
	if kind != getField && kind != dataKeyStatusField && kind != wrapsField && kind != commitmentsField {
		return "", false
	}
	query, _ := protowire.ConsumeBytes(encoded[tagLength:])
	content, isFound := findBytesField(query, nameField)
	if !isFound && kind == dataKeyStatusField {
		content, _ = findBytesField(query, statusKeyField)
	}
	return unsafe.String(unsafe.SliceData(content), min(len(content), MaxKeyBytes)), kind == getField
}

// NewGetQuery takes one allocation.
func NewGetQuery(key string, version uint64) *Query {
	parts := &struct {
		query Query
		kind  Query_Get
		get   GetQuery
	}{get: GetQuery{Key: key, Version: version}}
	parts.query.Kind, parts.kind.Get = &parts.kind, &parts.get
	return &parts.query
}

// DecodeQueryResult decodes a QueryResult, which aliases encoded. The result of a get takes one allocation.
func DecodeQueryResult(encoded []byte) (*QueryResult, error) {
	const valueField, versionField = 2, 2
	parts := &struct {
		result  QueryResult
		value   KeyValue
		version VersionMetadata
	}{}
	if value, hasValue := findBytesField(encoded, valueField); hasValue {
		parts.result.Value = &parts.value
		if _, hasVersion := findBytesField(value, versionField); hasVersion {
			parts.value.Version = &parts.version
		}
	}
	return &parts.result, DecodeBounded(encoded, &parts.result)
}
