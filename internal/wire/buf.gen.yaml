# The protobuf registry of a process is keyed by file path, so the files are under heptad/v1 and cannot collide with a library's.
version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/rivenmoor/heptad/internal/wire
  - local: protoc-gen-go-vtproto
    out: .
    opt: module=github.com/rivenmoor/heptad/internal/wire,features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal
