//! A folder as a store of objects. `object_store`'s own follows any link, and waits on any pipe.

use std::fmt::{self, Display};
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

use futures_util::stream::{self, BoxStream, StreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use warpsim_files::{self as fs, Place};

use crate::{make_folder, sync_and_close};

/// So many files are removed at once.
const REMOVALS: usize = 10;

/// It writes, reads and removes whole files, and syncs each change. A [`Store`](crate::Store) lists a folder by itself.
#[derive(Clone, Debug)]
pub(crate) struct Disk(pub PathBuf);

impl Disk {
    async fn on<T: Send + 'static>(
        &self,
        object: &Path,
        act: impl FnOnce(&std::path::Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let file = self.0.join(object.as_ref());
        let done = tokio::task::spawn_blocking(move || act(&file)).await;
        done.unwrap_or_else(|error| Err(io::Error::other(error))).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Error::NotFound { path: object.to_string(), source: error.into() },
            _ => Error::Generic { store: "file", source: error.into() },
        })
    }

    fn lacks<T>(&self, operation: &str) -> Result<T> {
        Err(Error::NotImplemented { operation: operation.into(), implementer: self.to_string() })
    }
}

fn folder_of(file: &std::path::Path) -> &std::path::Path {
    file.parent().expect("an object is in its store")
}

/// A draft has a `#` in its name, so no listing takes it for a file.
fn begin_draft(file: &std::path::Path) -> io::Result<(File, PathBuf)> {
    for number in 1u64.. {
        let mut draft = file.to_owned();
        draft.as_mut_os_string().push(format!("#{number}"));
        let made = fs::create_new(&draft).or_else(|error| match error.kind() {
            ErrorKind::NotFound => make_folder(folder_of(file)).and_then(|()| fs::create_new(&draft)),
            _ => Err(error),
        });
        if !made.as_ref().is_err_and(|error| error.kind() == ErrorKind::AlreadyExists) {
            return Ok((made?, draft));
        }
    }
    unreachable!("there are fewer drafts than numbers")
}

fn write(file: &std::path::Path, contents: &PutPayload) -> io::Result<()> {
    let (mut open, draft) = begin_draft(file)?;
    let written = contents.iter().try_for_each(|bytes| open.write_all(bytes));
    let placed = written.and_then(|()| sync_and_close(open)).and_then(|()| fs::rename(&draft, file));
    placed.inspect_err(|_| _ = fs::remove_file(&draft))?;
    fs::open_dir(folder_of(file))?.sync_all()
}

fn open(file: &std::path::Path) -> io::Result<(File, Metadata)> {
    let open = fs::outside::open(Place::to_read(file)?)?;
    let found = open.metadata()?;
    if found.is_dir() { Err(ErrorKind::NotFound.into()) } else { Ok((open, found)) }
}

impl Display for Disk {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.display().fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Disk {
    async fn put_opts(&self, object: &Path, contents: PutPayload, options: PutOptions) -> Result<PutResult> {
        if options != PutOptions::default() {
            return self.lacks("options for writing");
        }
        self.on(object, move |file| write(file, &contents)).await?;
        Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
    }

    async fn get_opts(&self, object: &Path, options: GetOptions) -> Result<GetResult> {
        if options.range.is_some() {
            return self.lacks("reading a range");
        }
        let (file, found) = self.on(object, open).await?;
        let (location, size) = (object.clone(), found.len());
        let last_modified = found.modified().map(Into::into).unwrap_or_default();
        Ok(GetResult {
            payload: GetResultPayload::File(file, self.0.join(object.as_ref())),
            meta: ObjectMeta { location, last_modified, size, e_tag: None, version: None },
            range: 0..size,
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    fn delete_stream(&self, objects: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let disk = self.clone();
        let remove = move |object: Result<Path>| {
            let disk = disk.clone();
            async move {
                let object = object?;
                disk.on(&object, |file| {
                    fs::remove_file(file).and_then(|()| fs::open_dir(folder_of(file))?.sync_all())
                })
                .await?;
                Ok(object)
            }
        };
        objects.map(remove).buffered(REMOVALS).boxed()
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.lacks("writing in parts")
    }

    fn list(&self, _: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        stream::iter([self.lacks("listing")]).boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        self.lacks("listing")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        self.lacks("copying")
    }
}
