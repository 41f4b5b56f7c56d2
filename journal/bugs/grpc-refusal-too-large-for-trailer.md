# A failed condition on a large record broke gRPC callers

Found by an independent test of the clients. The last release has it too.

**How it showed.** An `Apply` failed its condition on a value of 20,000 bytes, and grpcio gave `RESOURCE_EXHAUSTED` with no trailer, which means an unknown outcome. With 65,000 bytes, grpc-js hung with every call on its channel.

**Cause.** The error's detail had the whole value. gRPC sends that in a trailer, and libraries take only 8 to 64 KiB of those.

**Fix.** In gRPC the detail leaves out a value over 3 KiB, and sets `value_left_out`. JSON has the error in its body, and is as before.

**Test.** `TestARefusalFitsInTheTrailersOfAnyGRPCLibrary`.

**Cost.** A gRPC caller that wants such a value needs a `Get`.
