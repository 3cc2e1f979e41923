package wire

import "google.golang.org/protobuf/encoding/protowire"

// These functions decode the messages of a read with one allocation or none. A generated decoder fills a
// sub-message that is already set, so they set those that the input has, and then run it.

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

// QueryDecoder reuses the frequent kinds of query.
type QueryDecoder struct {
	query      Query
	getKind    Query_Get
	get        GetQuery
	statusKind Query_DataKeyStatus
	status     DataKeyStatusQuery
}

// Decode returns a query that aliases encoded, and is valid until the next call.
func (d *QueryDecoder) Decode(encoded []byte) (*Query, error) {
	query := d.prepareQuery(encoded)
	return query, query.UnmarshalVTUnsafe(encoded)
}

func (d *QueryDecoder) prepareQuery(encoded []byte) *Query {
	const getField, dataKeyStatusField = 1, 6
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

// ClientMessageDecoder reuses the parts of a read.
type ClientMessageDecoder struct {
	// Message aliases the last frame, and is valid until the next call.
	Message ClientMessage
	body    ClientMessage_Read
	read    ReadRequest
	queries QueryDecoder
}

// Decode replaces d.Message.
func (d *ClientMessageDecoder) Decode(frame []byte) error {
	const readField, queryField = 4, 2
	d.Message = ClientMessage{}
	if read, isRead := findBytesField(frame, readField); isRead {
		d.read = ReadRequest{}
		d.Message.Body, d.body.Read = &d.body, &d.read
		if query, hasQuery := findBytesField(read, queryField); hasQuery {
			d.read.Query = d.queries.prepareQuery(query)
		}
	}
	return d.Message.UnmarshalVTUnsafe(frame)
}

// DecodeReplicaMessage replaces message, which aliases frame. A read's answer takes one allocation.
func DecodeReplicaMessage(frame []byte, message *ReplicaMessage) error {
	const readAnswerField = 4
	*message = ReplicaMessage{}
	if _, isAnswer := findBytesField(frame, readAnswerField); isAnswer {
		parts := &struct {
			body   ReplicaMessage_ReadAnswer
			answer ReadAnswer
		}{}
		message.Body, parts.body.ReadAnswer = &parts.body, &parts.answer
	}
	return message.UnmarshalVTUnsafe(frame)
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
	return &parts.result, parts.result.UnmarshalVTUnsafe(encoded)
}
